# A property of an Iceberg table overrode the script's overwrite mode

Found by a model that did not write the code (ulake-4).

- **Symptom:** With the property `static` and the setting `dynamic`, Willow deleted all partitions where Spark replaces one.
- **Cause:** The property always won, but Spark ignores it on Iceberg tables.
- **Fix:** Such a conflict is refused.
- **Failed attempt:** The first fix refused an `INSERT INTO` too (xlake-8).
- **Test:** `IcebergTest.overwriteModeOfThePropertyAndTheSettingMustAgree`
- **Cost:** None.
