# Priority

**Problem.** Admission limited memory and counts, but nothing ordered the CPU. [Returning tablets held up the others](bugs/returning-tablets-stall-others.md).
