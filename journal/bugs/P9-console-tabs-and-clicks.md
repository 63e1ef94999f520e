# P9: six tabs hung the console, and clicks were lost

Status: fixed

- **Found by** an independent model test of the console.
- **Symptom.** With six tabs over HTTP/1.1 no request was answered, and the keys stayed frozen under "Latest". A click in *Live changes*
  was lost if a change arrived between press and release.
- **Cause.** Each tab's watch held one of the browser's six connections. Each render replaced all rows.
- **Fix.** The tabs tell each other when they were last used, and only the four most recent visible ones watch. Another says *Paused*
  and *Snapshot*, and resumes without a gap when it is used. Rows are kept between renders, and no panel changes during a click.
- **Rejected.** Polling the history keeps every tab live, but uses the tenant's read limit while idle, and delays each change. Web Locks
  exist only in secure contexts, which a node on plain HTTP is not.
- **Cost.** A fifth visible window does not follow until it is used.
- **Tests.** `test_more_tabs_than_connections_stay_usable` and `test_click_on_a_live_change_survives_further_changes`.
