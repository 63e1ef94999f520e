# The log decides the order of the settings' changes

## Problem

Release 0.3 ordered changes by times ([settings-requests.md](settings-requests.md)), because formats 1 and 2 could store nothing new. Each fault added a case:
three tables of times in the sequencer, a read of old headers after a restart, a detector of a node's pauses and of its start, and retries within 1 s in the node
and both clients. Still, a call without an ID replaced a later change if a relay delayed it ([L1](bugs/L1-repeated-settings-call.md)), and after a takeover
a repeat got `request_id_expired` instead of its outcome.

## Design

A change commits with a `RecordVersion` record. So the control state has each setting's version, and the IDs and content hashes of the last minute's changes.
It is in every checkpoint, and every epoch decides alike. The last ID of each setting would not be enough: a repeat that follows another change must still get its success.

Every call has a precondition, "the setting is unchanged since P":

| The call has | P |
|---|---|
| `settings_version`, which the clients read from the status | That version. No clock is involved |
| Only a request ID | The ID's time, or the call's arrival at its node if that is earlier. If the ID leads by over 1 s, 5 s before its time |
| Neither | The store's start. A change to the current value is accepted too, since it replaces nothing |

- Versions only increase, so `condition_failed` is final for every attempt. A client then reads again and retries until its timeout, since the other change overlapped its call.
- There is one `settings_version` for the store, which each setting's own version is compared with. A version in each read would have changed
  `TenantLimits`, which callers send back as they got it.
- A version is a time and not a count, so a restored store does not reuse one.
- The node waits for an ID's time. Otherwise a change with a leading ID would refuse the calls that follow it for up to 5 s.
- A change is dated at its acceptance, and `logkv-time-us` ignores the node's wall clock. An allowance of 1 s for that clock let a delayed call replace a change ([WA13](bugs/WA13-delayed-change-without-settings-version.md)).
- The upgrade to format 4 expires the earlier IDs, since older records do not name their requests.

## Options for a call without an ID

| Option | Why not |
|---|---|
| Apply it on loopback | It is L1, and needs the pause detector |
| Always refuse it | It breaks every script that sets a limit once, although such a call can replace nothing |
| Accept it if the setting is older than a minute | Nothing bounds a relay's delay |
| Let it replace the changes of its own connection | A proxy shares a connection among callers, so the order would depend on `Host` again |

None of these was built. Requiring `settings_version` from every caller was rejected too: an ID from the store's time states the same precondition.

## Cost and limits

- A second change of a setting without an ID is refused, with an ID to send.
- A caller that sends no version, and whose clock leads, states a later precondition than it means. Its delayed call can replace another caller's change
  that was made within that lead, if the delay hides the lead. Release 0.3 had this limit for delays in the network; it now holds for a paused node too.
  Subtracting 5 s from every ID would close it, and refuse each second change within 5 s of a caller whose clock is right.
- Earlier formats record no change, so after the upgrade one call without an ID can replace each setting, as in release 0.3. Counting every setting as changed would refuse the scripts that set a limit once.
- The state has one entry for each setting that was ever changed.

## What stays

`repeats.rs` and `convert_proxied_error` turn a proxied refusal into `outcome_unknown`. Deleting them for a flag on errors was considered. A caller that follows 0.3's
manual would then take a 429 for final while an earlier attempt commits ([L10](bugs/L10-proxy-repeat-refused.md)). They decide only an error's code, and never an order.

## Checks

- With the checks of the version and of a call without an ID removed, five tests in `delayed_attempts.rs` and `later_sequencers_apply_no_repeat_whatever_the_clock_of_its_id` fail.
  Without the expiry at the upgrade, `change_of_a_setting_that_an_earlier_release_may_have_applied_is_not_applied_again` fails.
- Twelve concurrent `tenant limits` commands for one tenant all succeeded. So did three consecutive changes and deletions with the command line of release 0.3.

## The version is required

Release 0.6 refuses every call without `settings_version`, and the error has the current one. The time in a request ID had needed a node's sleep until that time, an estimate of when an attempt was sent,
a wait of up to 5 s after a restart, and a field in the standbys' heartbeats, and [WA13](bugs/WA13-delayed-change-without-settings-version.md) and [WA63](bugs/WA63-store-time-steps-back-at-handoff.md) remained. All four are deleted.

| Case | Choice | Rejected |
|---|---|---|
| A setting's first change | Refused too | Taking an absent version for 0 is safe and keeps more scripts working, but a call that works only once is a trap |
| A repeat with its ID and without a version, as the clients of 0.5 send it | It gets the outcome of a committed attempt, and is otherwise `invalid_argument`, which speaks only of this attempt | Making that refusal final by raising the setting's version: for a deletion, that version also ends the tenant's bulk fences |
| A client's call with the caller's ID | The client sends the lower of the current version and the ID's time | The current version alone lets the repeat of a lost deletion delete the name's next tenant. A new parameter would break every such caller. The ID's time can only refuse a call here, so no clock decides that one is applied |
| A node of 0.6 and a sequencer of 0.5 | The node sends the version 2^64 - 1, which both releases refuse after they have looked up the ID | A new variant would need format 6 |
| A node of 0.5 and a sequencer of 0.6 | Both variants without a version are refused, with the current one in the message | |

`min_request_time` is still stored, equal to the version, since a rollback to 0.5 reads it.
