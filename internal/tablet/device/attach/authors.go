package attach

// Attribute gives an author to the files that have none.
func (c *Cache) Attribute(author string) error {
	return c.transact(ifAny, func(d *db) { d.exec("UPDATE OR REPLACE uploads SET author = ? WHERE author = ''", author) })
}
