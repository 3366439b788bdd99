# Every printf() and strftime() format was refused

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** `migrate` refused `AS (printf('WO-%d', number))`. No release had this.
- **Cause:** a possessive regular expression consumed the closing quote. The differential test skipped what the rules refused.
- **Fix:** the patterns exclude the quote, and the test asserts that each documented operation is accepted.
- **Cost:** none.
- **Tests:** `ExpressionDifferentialTest`, `repro/schema/literal_formats_refused.py`.
