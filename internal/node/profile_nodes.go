package node

const (
	// A profile names at least so many of its site's nodes, so that clients have others to turn to, and at most so many.
	leastInProfile, mostInProfile = 8, 16
	// busyNodes are a site's first by name: the ledger's voter, the lead, and the five that hold the site's log.
	busyNodes = 7
)

// ProfileAddresses chooses a profile's addresses from those of a site's nodes, given in the order of their names. Every load
// passes through one of them, so as far as the site's size allows, it spares the nodes whose delays hold up all others.
func ProfileAddresses(all []string) (chosen []string) {
	quiet := all[min(busyNodes, max(0, len(all)-leastInProfile)):]
	count := min(len(quiet), mostInProfile)
	for i := range count {
		chosen = append(chosen, quiet[i*len(quiet)/count]) // evenly spaced, since neighbours by name tend to share a rack
	}
	return chosen
}
