package rpc

// KeepOpen dials the connection of a lane unless it exists, and keeps it from being closed as idle.
// It reports whether it began a dial, and does not block.
func (c *Client) KeepOpen(address string, lane Lane) (isDialing bool) {
	connection := c.getConnection(address, lane)
	if connection == nil {
		return false
	}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.idleTicks = 0
	return !connection.isConnected
}
