# After an upgrade, a withdrawn edit still showed

**Found by** a model testing the tablet library.

**How it showed.** On a shared tablet from 0.3.0, Ana's add had no receipt. Ben withdrew an edit of the same record after the upgrade, and it showed until Ana synced.

**Cause.** While an add is in doubt, edits lie over a base. 0.3.0 kept only the result, so `mendDoubts` makes that the base, pending edits included. `pin` does the same after a restore. Nothing took an edit out of a base again.

**Fix.** An included edit that fails or is withdrawn leaves the base (`sqlstore/unpin.go`). An add or an append is undone exactly, unless a later edit sets the field. For any other edit the copy supplies what lay beneath it, without the adds in doubt, so none shows twice.

**Cost.** One look-up for each edit that fails or is withdrawn. A withdrawn patch of the very field that is in doubt may hide that add until its receipt.

**Test.** `TestWithdrawalAfterAnUpgradeShowsWhileAnAddIsInDoubt`, on a store that 0.3.0 made. It is also the first test of `mendDoubts`. The base that `pin` makes goes through the same code, and has no test of this.
