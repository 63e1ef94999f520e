# P7: an admin token that is not UTF-8 was ignored

Status: fixed

- **Found by** an independent test of access control.
- **Symptom.** The node started without an admin token and without a message.
- **Cause.** The error of reading the variable was taken for its absence.
- **Fix.** The lossy text is validated like any other.
- **Test.** `admin_token_that_is_not_utf_8_ends_the_node`.
