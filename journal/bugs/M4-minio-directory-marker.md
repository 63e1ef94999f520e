# M4: a directory marker hid a prefix on MinIO

Status: fixed

**Found by.** An independent model test against a real MinIO.

**How it showed.** A restore into an occupied root printed "copied and verified" and restored nothing. Markers under
`checkpoints/` hid every checkpoint, so the store did not restart.

**Cause.** MinIO answers a listing with `max-keys=1` and no `start-after` by looking the prefix up as an object, and
calls that the last page. The connector removed the marker, which left an empty listing.

**Fix.** A listing of a prefix that ends with `/` starts after that prefix. This is in `S3Bucket::list`, so it covers
`find_first` and the check of the stripes.

**Attempts and wrong guesses.** A page of two keys also avoids the shortcut, but a versioned bucket then scans the
delete markers beyond a terminator. The first version of the test matched `max-keys=1&`, which the request never has,
and passed without the fix.

**Test.** `directory_marker_does_not_hide_the_first_object` in the storage tests, whose server answers as MinIO does.
