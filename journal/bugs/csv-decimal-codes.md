# Attached CSV codes with a point became numbers

Found by a model that did not write the code.

- **Symptom:** `010.10` and `10.1` were one DOUBLE.
- **Cause:** Only zero-padded integers counted as codes.
- **Fix:** A column with a zero-padded value is numeric only if its sampled values have one scale and one minimum width, so that no two texts become one number.
  The table records that format, and a scan fails on a later value with other padding.
- **Failed attempt:** Taking every zero-padded value for a code made text of amounts such as `05.25` and `100.00`.
- **Test:** `TextFilesTest#keepsZeroPaddedCodesWithAPointDistinct`, `#failsOnADecimalCodeAfterTheSample`, `#readsARegularlyPaddedNumberAfterTheSample`.
- **Cost:** Numbers with irregular padding need option `types`. A column whose first padded value follows the sample needs that option or `sample=all`. A table that an earlier release has attached is not checked.
