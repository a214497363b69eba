package mesh

import "context"

// Duty gives the context that ends when a node stands aside.
func Duty(m *Mesh) context.Context { return m.onDuty() }
