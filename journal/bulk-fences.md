# Bulk commands are fenced in the log

## Problem

A paused node can deliver a transaction of a killed `import`, `restore` or `delete --prefix` after the next command has succeeded. Release 0.3 recorded each request ID in a
local file, and the next command used those IDs up. That failed without the file ([N3K7](bugs/N3K7-undo-misses-interrupted-command.md)), when the file was reused for another
store (N5K1), and when a link to it was unreadable (N5K2). A rejected input also left the IDs that had replaced expired ones unfenced.

## Design

A command first commits the control record `FenceBulkWrites` for a prefix, and gets its version. Its transactions carry that version. The sequencer refuses a transaction
that has a key under a fence with a higher version. Writes without a version are never affected. A fence has no txid, so it is not in the history.

- **A fence refuses attempts, not commands.** The refusal has the newest version, and a running command sends the transaction again with it, under the same request ID.
  A killed one cannot. So commands can run side by side, and a fence fails no work and loses no row.
- The refusal waits for the fence's commit, so no successor assigns a version below one that a command knows.
- A fence needs a token that writes its whole prefix.
- An import does not know its keys in advance. It fences the common prefix of those so far, and again when that gets shorter. A resumed import fences the journal's prefix
  before it reads the history, so it no longer reuses request IDs.
- A fence is never dropped, only widened ([DL8](bugs/DL8-fence-forgotten-after-65-s.md)). A token has at most 64 for a tenant; beyond that, its two oldest are merged into
  their common prefix, which it may write too.

## Options

| Option | Why not |
|---|---|
| One fence for a tenant, which ends every older command | A token for one prefix could end any import, and two imports could not overlap |
| The same with retries | Frequent small commands on one prefix would starve a slow import on another |
| A limit on a tenant's fences | One token could use it up |
| The command's `start_txid` as its version | Two commands can start at one txid, unless each fence takes a txid and shows in the history |
| The time of the request ID | It depends on the client's clock |

None of these was built.

## Cost and limits

- One commit latency at a command's start, and for an import one more whenever its prefix gets shorter. At first it also waited for its own transactions
  then, so a throttled import never filled its window. `restore` and `delete --prefix` no longer sync a file for each transaction.
- A token that fences its own prefix without a pause delays the bulk transactions that write under that prefix, until it stops or is revoked.
- A command that was only suspended continues after an undo, as before.

## Checks

- With the sequencer's check removed, the three tests with a held transaction in `tests/cli/undo.rs` fail, as does the log's test of a restart.
- Eight concurrent imports of 10,000 random keys under one prefix, beside 15 runs of `delete --prefix` on another, left 80,000 keys and 80,000 changes (debug build, one run).
