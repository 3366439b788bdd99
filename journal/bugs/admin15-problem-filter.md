# The problem filter omitted a laptop

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** The banner named a laptop for differing rows, and the filter did not.
- **Cause.** The filter ignored warnings.
- **Fix.** Both use the warning. The banner's title includes recent repairs, which stay listed for a week because they can mean a
  failing disk.
- **Cost.** None known.
- **Tests.** `repro/admin/problem_filter_omits_differing_rows.py`.
