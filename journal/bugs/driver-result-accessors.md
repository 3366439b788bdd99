# Some results differed from sqlite-jdbc's

**Found by** an independent, model-run test of the driver.

**Symptom.** `execute` of `INSERT … RETURNING` with requested keys gave no rows. Generated keys threw on `isClosed`, and on a read before `next`. `getBoolean` threw on a 64-bit value. A copied result named its table `header0`, and could report a NOT NULL column as nullable.

**Cause.** The driver builds or copies these results, and lacked those cases.

**Fix.** `execute` returns the application's own columns, as `executeQuery` did. A copy takes its table names and nullability from the original statement.

**Cost.** Not measured.

**Test.** `ResultAccessorTest`.
