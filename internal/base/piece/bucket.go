package piece

import "fmt"

// A stage that is Hashed has a bucket as the first term of its key. Buckets are enough for 4 TB in groups of the largest size.
const (
	Buckets    = 1 << 16
	BucketType = "USMALLINT"
)

// BucketSQL gives the bucket of a value, among so many that are evenly spaced. Used must be a power of two.
func BucketSQL(value string, used int) string {
	return fmt.Sprintf("CAST(hash(%s) %% %d * %d AS %s)", value, used, Buckets/used, BucketType)
}

// BucketStart sorts before every key of a bucket, and after those of the buckets before it.
func BucketStart(bucket int) Key {
	const notNull = 1
	return Key{notNull, byte(bucket >> 8), byte(bucket)}
}
