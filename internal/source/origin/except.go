package origin

// This file lets a listing pass over some folders.

import (
	"context"
	"iter"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
)

// exceptions has the full names of the folders to pass over as true, and those of the folders above them as false.
type exceptions map[string]bool

func exceptionsOf(location string, folders []string) exceptions {
	e := exceptions{}
	for _, folder := range folders {
		if below, found := strings.CutPrefix(folder, location+"/"); found {
			e[location], e[folder] = false, true
			for above := path.Dir(below); above != "."; above = path.Dir(above) {
				e[location+"/"+above] = e[location+"/"+above]
			}
		}
	}
	return e
}

// objectsBelow gives all those of a folder. It goes down a level at a time while there are folders to pass over below.
func (b *Bucket) objectsBelow(ctx context.Context, folder string, except exceptions) iter.Seq[minio.ObjectInfo] {
	bucket, prefix := bucketAndKey(folder + "/")
	passed, isAbove := except[folder]
	return func(yield func(minio.ObjectInfo) bool) {
		if passed {
			return
		}
		for object := range b.objects(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: !isAbove}) {
			name, isFolder := strings.CutSuffix(strings.TrimPrefix(object.Key, prefix), "/")
			if !isAbove || !isFolder {
				if !yield(object) {
					return
				}
				continue
			}
			for object := range b.objectsBelow(ctx, folder+"/"+name, except) {
				if !yield(object) {
					return
				}
			}
		}
	}
}
