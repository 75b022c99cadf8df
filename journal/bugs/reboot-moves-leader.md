# A leader lost its shard when another node rebooted

**Not reproduced.** **Found by** `TestTheFenceIsRaisedThoughEveryMemberAnswers`, in about 1 run in 300. [The likely cause](../flaky-tests.md#a-reboot-moved-a-leader) is fixed, with a test that forces it.

**Attempt.** 1,500 more runs passed on busy cores. That proves little, since thousands passed without that fix too.

**Closed.** 12,000 more runs passed on a busy machine, half with `GOMAXPROCS=2` and half with 4. At the first rate some 40 would have failed, so it has left the known issues. Its cause stays unproven.
