# The till omitted old undecided sales

**Found by:** a review of the documented limits.

**Symptom:** A sale that was still `checking` left the till's list after 1,000 later invoices.

**Cause:** The page searched one page of all invoices.

**Fix:** `GET /v1/invoices?is_unfinished=true` lists the undecided ones. The till reads every page of that, and follows the
links of a replaced invoice to see whether its sale is paid.

**Rejected:** Reading every invoice. The paid ones are never deleted.

**Test:** `till_lists_an_undecided_sale_behind_a_full_page_of_invoices` in `tests/wallet/page_interruptions.rs`.

**Cost:** In each search, one request per invoice of an undecided sale that has a replacement.
