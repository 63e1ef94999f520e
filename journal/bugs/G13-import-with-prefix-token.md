# G13: an import with a prefix token failed after its key was corrected

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs. This file covers only
`import`.

**How it showed.** Every run of the corrected file failed with `permission_denied`.

**Cause.** The journal's common prefix included the refused key, so the token could not replay it.

**Fix.** A history that the token may not read counts as one that has expired: the import starts from the first line.

**Test.** `import_with_a_prefix_token_runs_again_after_a_key_is_corrected` in the command line's tests.
Without the fix, its second run gets `permission_denied`.
