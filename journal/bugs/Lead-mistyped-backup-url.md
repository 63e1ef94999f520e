# `backup s3:/bucket` wrote to a local directory

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Cause.** A destination without `://` was a path.
- **Fix.** One that starts with `s3:` is a URL, and is refused if it is malformed.
- **Test.** `mistyped_url_is_not_a_directory`.
