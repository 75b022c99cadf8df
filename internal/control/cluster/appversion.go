package cluster

// The nodes only pass the least version of the app on. They refuse no older one, whose work must still come in: the library tells it afterwards.

const minVersionKey = OwnPrefix + "min-app-version"

// MinAppVersion is empty if any will do.
func (c *Cluster) MinAppVersion() string {
	version, _ := c.Get(minVersionKey)
	return string(version)
}
