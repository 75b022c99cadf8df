package backup

var MaxSettingsBytes = &maxSettingsBytes

// Seal makes an edited manifest's checksum right.
func (b *Backup) Seal() { b.Sum = b.sum() }

var SumOf = (*Manifest).sum

var Decompress = Shard.decompress
