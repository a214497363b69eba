package origin

// This file lets a listing pass over some folders.

import (
	"context"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// exceptions has the full names of the folders to pass over as true, and those of the folders above them as false.
type exceptions map[string]bool

func exceptionsOf(location string, folders []string) exceptions {
	e := exceptions{}
	folders = slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { return !strings.HasPrefix(folder, location+"/") })
	for _, folder := range folders {
		e[location] = false
		for above := path.Dir(strings.TrimPrefix(folder, location+"/")); above != "."; above = path.Dir(above) {
			e[location+"/"+above] = false
		}
	}
	for _, folder := range folders {
		e[folder] = true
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
