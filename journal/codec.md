# A static model for each table

**Problem.** A commit holds 1.3 updates and has 23 readers, so it must be coded once, alone, and still be small. Coded alone with a
zstd dictionary, a reconnect took 77 kB against a floor of 49 (one zstd stream of what it needs). Bundles got 56 kB by coding again
for almost every reader, at 42% of the servers' CPU. A throwaway prototype showed that a trained entropy model gets 41 kB.
It used a range coder, checked nothing, and took 2.7 µs to code an update and 8 µs to decode a record.

**Chosen:** Huffman codes with small decoding tables, and a richer model than the prototype's. [The format](../internal/format/codec/FORMAT.md).

## Against the prototype

Both were trained on the same 1,400 samples or fewer, with a threshold of ten, and measured on other rows. *Fresh* rows have new ids,
times and text, a month later. The floor is one zstd stream of 300 rows' JSON. Times are the best of 15 runs on a busy machine, so
trust their ratios. Each cell gives ours, and then the prototype's.

| Rows | Plain bytes | Floor | Bytes | Encode, µs | Decode, µs | Model, kB |
|---|--:|--:|--:|--:|--:|--:|
| Work orders, fresh patches | 147 | 25 | 16.9 / 17.4 | 0.9 / 1.2 | 0.35 / 0.9 | 3.1 / 3.5 |
| Work orders, fresh records | 891 | 100 | 46 / 57 | 3.6 / 4.5 | 1.3 / 3.4 | |
| Work orders, unaltered | 867 | 76 | 47 / 61 | 4.9 / 4.5 | 1.6 / 3.5 | 3.2 / 3.5 |
| Assets, fresh patches | 92 | 18 | 10.9 / 11.3 | 0.4 / 0.6 | 0.18 / 0.7 | 1.8 / 2.6 |
| Assets, fresh records | 384 | 64 | 32 / 39 | 1.8 / 3.8 | 0.8 / 3.3 | |
| Field notes, fresh patches | 214 | 54 | 42 / 49 | 1.8 / 2.6 | 0.9 / 2.5 | 4.7 / 5.6 |
| Field notes, fresh records | 897 | 134 | 70 / 91 | 4.4 / 6.3 | 1.8 / 5.5 | |
| Debian's package descriptions | 771 | 184 | 228 / 282 | 19 / 14 | 6.2 / 15 | 4.0 / 3.7 |
| Programs' messages in Russian | 156 | 39 | 46 / 74 | 3.1 / 4.4 | 1.2 / 3.7 | 2.1 / 1.2 |
| The same in Chinese | 102 | 32 | 44 / 55 | 2.8 / 2.8 | 1.0 / 2.7 | 2.3 / 1.2 |

Over 15 such sets the bytes are 0.82 of the prototype's. An open model takes 13 to 54 kB against 72, in a dozen objects, and
opens in 20 to 80 µs. The last three sets were not used to choose anything but the number of text sets.

## Options

- **Huffman or tANS.** Huffman spends a bit on a field that never changes, about 3 bytes of a work order. tANS and rANS would save
  those, but flush a state of one to three bytes for each code, and a patch is 11 to 42 bytes. They also encode backwards. They were
  not built. The range coder's two divisions and a search for each symbol are most of the prototype's decoding time.
- **Copies, matches and letters in context** more than repay Huffman's loss on records. They were built together, so their shares are
  not known. Patches of short values gain only 3%.
- **A text set for each column with much text** gains 1.3% on average, and 8% on patches of notes with UUIDs as ids. Thresholds
  of 3, 6 and 12 kB of sample text came within 0.6% of each other.
- **Ranges.** The prototype kept each number's least and greatest sample, which are parts of single records. Ours end at leading
  digits that ten records share, and a miss costs one number, not the whole value, so a new month does not spoil a model.
- **A dictionary for raw values.** Without it a table of binary records gained nothing from its model. With it, a value of 200 random
  bytes and a fixed string takes 210 bytes with its key, against 522 as zstd. Each string must be in ten records as a whole: a
  dictionary stitched from common eight-byte pieces could spell out one record.

## When zstd is tried

zstd takes 5 to 50 µs even for a short input, so it is tried only after 512 bytes of text, 80 bytes that the model did little for, 1 kB
of output, or several updates. The first rule tried had no limit on text: untrained nested JSON then cost twice zstd's bytes, and a
run of one letter 23 times, because matches start only at words. `TestNothingCostsMuchMoreThanZstd` now holds nine sorts of value to
1.1 times zstd and 16 bytes. Trying the model first made foreign text three to nine times slower than zstd, until a few probes
spared it; the worst is now about twice (`BenchmarkOdd`).

## Not reached

Encoding is only about 1.3 times as fast as the prototype's: it is hashing and looking up each value and word. At 30 patches a
reconnect that is under 0.06 ms. Training takes 6 to 25 ms for 500 records, where 3 was wanted; it is map inserts, once for each model.
