# A search missed what followed a Japanese long vowel

**How it showed.** A tester searched for `3号`, and did not find `ブレーカー3号`. No release had it.

**Cause.** Letters of scripts without spaces are words by themselves. Unicode gives `ー` no script, so it started an ordinary word, which took the digit with it.

**Fix.** All letters of the blocks of kana and CJK signs count as such. `TestWhatIsTypedFindsWhatWasWritten` has the case.
