# A long alert had too early a date

**Found by** a model, while it measured release 0.6.0.

**How it showed.** A phone that read a long alert's pages newest first gave it the `page` and `published_ms` of its first page, once 16 s early.

**Cause.** It was dated by the page whose reading completed it.

**Fix.** The stream's reader returns each alert with the time of the page in which it ends. Blocks go by that time too.

**Cost.** None. Pages in record formats before 4 are dated as they were.

**Tests.** `a_long_alert_is_dated_by_its_last_page_in_whichever_order_it_is_read`.
