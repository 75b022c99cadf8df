# One failed write stopped a rotation

**Found by** a model testing disk faults in release 0.3.0.

**How it showed.** `certs wait` never ended, and every further step was refused.

**Cause.** `authority.json` had taken the step, and nothing wrote the files that were behind it.

**Fix.** `certs wait` and the rotations first write those. A rotation that does so takes no further step.

**Cost.** None.

**Tests.** `TestARotationThatFailedPartWayIsFinishedAndNotAdvanced`.
