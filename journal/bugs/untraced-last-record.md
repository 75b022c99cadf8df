# Three violations in the last record

**Found by** an independent tester's harness (a model), after this release's last fix. They are open, and no fix was tried.

[The last runs](../last-runs-0.6.0.md) describe them, as 1 to 3. None has a script: 52 forms of the second did not show it, and the others were not tried.

**Left to try,** for the first: a put from an app whose last read of that record found none could count as having seen none. `IfNew` already says so.
