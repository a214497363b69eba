package core

const (
	BlobPrefix       = "blob/"
	collectionPrefix = "shelf/"
	clockKey         = "clock"
	AnsweredPrefix   = "answered/"
	UnsettledPrefix  = "unsettled/"
	GainedPrefix     = "gained/"
)
