# The commands of the page's next steps did not run

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** They had a literal `DIR`, and each refresh cleared the selection.

**Cause.** The texts were constants, and each refresh replaced the elements.

**Fix.** A command for this depot has its directory. One for another site uses `.`, because the depot does not know that path.
Unchanged problems keep their elements.

**Tests.** `tests/system/admin_page/next_step_has_placeholder.py`.
