// Package residency tests that restricted values stay in their region.
//
// The tests load marked values at the region's sites of a real cluster. They then look for the marks in every file that
// the other sites' nodes make, in those nodes' logs and memory, and in what commands print there.
package residency
