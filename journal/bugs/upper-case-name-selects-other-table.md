# A name with upper-case letters selected another table

Found by a model that did not write the code (ulake-8).

- **Symptom:** In a case-sensitive catalog with both tables, `DELETE FROM lake.db.Orders` emptied `lake.db.orders`.
- **Cause:** The parser lowers every name.
- **Fix:** The other spellings that occur in the job's text, parameters and views are looked up. The statement is refused if one is another table.
- **Not chosen:** Listing the database for every job, which is slow and would refuse the lower-case name too.
- **Test:** `IcebergTest#refusesANameWhoseSpellingIsThatOfAnotherTable`.
- **Cost:** One request for each other spelling.
