# SE12: `token create --tenant acme --scope admin` printed a token for the whole store

Status: fixed

- **Found by** an independent model test of tokens, on the running programs.
- **Symptom.** With `LOGKV_TENANT=acme`, the command exited with 0, and its token deleted another tenant. Without the variable it exited with 2.
- **Cause.** The command took an option for inherited if its value equalled the variable's. So did the check that `--ca-certificate` needs an https endpoint.
- **Fix.** Both ask the parser for the value's source. No other code compares an option with its variable.
- **Cost.** None.
- **Test.** `typed_option_is_refused_also_if_its_variable_has_the_same_value` in `tests/cli/usage.rs`. The independent test's script showed the bug before the fix, and not after it.
  The test failed in a later build that compared the option with its variable again.
