package kv

import "context"

type meterKey struct{}

// WithMeter has each read in a context tell of the bytes that its records take once they are decompressed.
func WithMeter(ctx context.Context, meter func(bytes int)) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

func tellMeter(ctx context.Context, bytes int) {
	if meter, ok := ctx.Value(meterKey{}).(func(int)); ok {
		meter(bytes)
	}
}
