# A grown cluster claimed a spare failure before its files were copied

**Found by** a model testing the work towards 0.4.0.

**How it showed.** `node add` returned and `status` promised a spare failure, while most files had one copy.

**Cause.** Only copies that had failed in a finished pass were reported, and spare failures ignored files.

**Fix.** A pass reports the files that it has found short, with their fewest copies, which limits the spare failures. `node add` waits for the files. The count covers the page in hand, so it is a lower bound, and it starts with the pass, within about a second.

**Cost.** `node add` takes as long as the copying.

**Tests.** `TestAFileThatIsShortOfCopiesLeavesNoSpareFailure`.
