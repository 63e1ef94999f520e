# S9: the console suggested tenants' names to the next token

Status: fixed

This file covers the console's part of S9.

- **Found by** an independent model test of the console.
- **Symptom.** After an all-tenants token was refused, the next token in that tab got every tenant's name as a suggestion.
- **Cause.** *Sign out* loaded the page again, but a refusal only showed the sign-in form over the old state.
- **Fix.** A refusal also loads the page again, which discards all state, the cluster page's too. The URL stays, so that a shared link
  survives a mistyped token.
- **Test.** `test_next_token_sees_nothing_that_a_refused_one_has_read`.
