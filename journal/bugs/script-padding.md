# Splitting a script took memory quadratic in its length

Found by a model that did not write the code (memory-10, ordering-22, clients-7).

**Symptom.** A submission of 6 MB, or a multi-insert of 1 MB, ended a coordinator, and a script of 90 KB was refused as too long.

**Cause.** Each job was padded with white space to its position in the script, for error messages. A multi-insert was copied per
clause before the limit was checked.

**Fix.** If its padding would exceed 16 KB, a script gives each statement a comment with its position instead. The length of the
copies of a multi-insert is computed first.

**Test.** `LongScriptTest`.

**Cost.** The text of such a job shows the comment.
