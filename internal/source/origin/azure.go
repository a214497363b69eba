package origin

// This file speaks to Azure Blob Storage, with Microsoft's client. That serves accounts with a hierarchical namespace too.

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/minio/minio-go/v7"
)

// azureBlock allows a blob of 3 TB, since one has at most 50,000 blocks.
const azureBlock = 64 << 20

// An azureClient is for one container, so it ignores the bucket that it is given.
type azureClient struct{ container *container.Client }

func (s Store) openAzure(top string, transport http.RoundTripper) (_ storeClient, err error) {
	parts := azureName.FindStringSubmatch(strings.TrimPrefix(top, azureScheme))
	name, account, domain := parts[1], parts[2], parts[3]
	if s.Endpoint == "" && domain != "core.windows.net" { // a catalog may have given the name, and must not choose where credentials go
		return nil, fmt.Errorf("endpoint: %s is not in Azure's public cloud, so give one like https://ACCOUNT.blob.example.net", top)
	}
	address := strings.TrimSuffix(cmp.Or(s.Endpoint, "https://"+account+".blob."+domain), "/") + "/" + url.PathEscape(name)
	options := &container.ClientOptions{ClientOptions: azcore.ClientOptions{
		Transport: &http.Client{Transport: transport, CheckRedirect: noRedirect},
		Retry:     policy.RetryOptions{MaxRetries: requestTries - 1, RetryDelay: 50 * time.Millisecond},
	}}
	var c azureClient
	switch {
	case s.Ambient:
		var identity azcore.TokenCredential
		if identity, err = azidentity.NewDefaultAzureCredential(nil); err == nil {
			c.container, err = container.NewClient(address, identity, options)
		}
	case s.SecretKey != "":
		var key *container.SharedKeyCredential
		if key, err = container.NewSharedKeyCredential(account, s.SecretKey); err != nil {
			return nil, errors.New("secret_key: an Azure account's key is in base 64")
		}
		c.container, err = container.NewClientWithSharedKeyCredential(address, key, options)
	case s.SASToken != "":
		var token url.Values
		if token, err = url.ParseQuery(strings.TrimPrefix(strings.TrimSpace(s.SASToken), "?")); err != nil || !token.Has("sig") {
			return nil, errors.New("sas_token: write it like sv=VERSION&sp=rl&sig=SIGNATURE")
		}
		c.container, err = container.NewClientWithNoCredential(address+"?"+token.Encode(), options)
	default:
		c.container, err = container.NewClientWithNoCredential(address, options)
	}
	return c, err
}

// fromAzure leaves out the request's URL and the answer's text, either of which may hold a signature.
func fromAzure(err error) error {
	if answer, ok := errors.AsType[*azcore.ResponseError](err); ok {
		refusal := refusalOf(answer.StatusCode, answer.ErrorCode)
		switch bloberror.Code(answer.ErrorCode) {
		case bloberror.BlobArchived, bloberror.BlobBeingRehydrated:
			refusal.Code = "InvalidObjectState"
		case bloberror.ContainerNotFound:
			refusal.Code = minio.NoSuchBucket
		}
		return refusal
	}
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}

func valueOf[T any](given *T) (value T) {
	if given != nil {
		value = *given
	}
	return value
}

// azureVersion drops the quotes, which an ETag has in a header and lacks in a listing.
func azureVersion(tag *azcore.ETag) string { return strings.Trim(string(valueOf(tag)), `"`) }

// labelOf ignores case, which a label loses in a header.
func labelOf(labels map[string]*string, name string) string {
	for key, value := range labels {
		if strings.EqualFold(key, name) {
			return valueOf(value)
		}
	}
	return ""
}

func (c azureClient) list(ctx context.Context, _ string, options minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo] {
	return paged(func(token string) (objects []minio.ObjectInfo, next string, err error) {
		var marker *string
		if token != "" {
			marker = &token
		}
		include := container.ListBlobsInclude{Metadata: true}
		if options.Recursive {
			page, err := c.container.NewListBlobsFlatPager(&container.ListBlobsFlatOptions{Prefix: &options.Prefix, Marker: marker, Include: include}).NextPage(ctx)
			if err != nil || page.Segment == nil {
				return nil, "", cmp.Or(fromAzure(err), errNoPage)
			}
			return azureObjects(page.Segment.BlobItems), valueOf(page.NextMarker), nil
		}
		page, err := c.container.NewListBlobsHierarchyPager("/", &container.ListBlobsHierarchyOptions{Prefix: &options.Prefix, Marker: marker, Include: include}).NextPage(ctx)
		if err != nil || page.Segment == nil {
			return nil, "", cmp.Or(fromAzure(err), errNoPage)
		}
		objects = azureObjects(page.Segment.BlobItems)
		for _, folder := range page.Segment.BlobPrefixes {
			objects = append(objects, minio.ObjectInfo{Key: valueOf(folder.Name)})
		}
		return objects, valueOf(page.NextMarker), nil
	})
}

func azureObjects(blobs []*container.BlobItem) (objects []minio.ObjectInfo) {
	for _, item := range blobs {
		p := valueOf(item.Properties)
		object := minio.ObjectInfo{Key: valueOf(item.Name), ETag: azureVersion(p.ETag), Size: valueOf(p.ContentLength), LastModified: valueOf(p.LastModified)}
		if strings.EqualFold(labelOf(item.Metadata, "hdi_isfolder"), "true") { // a hierarchical namespace lists each folder as an empty blob
			object.Key = strings.TrimSuffix(object.Key, "/") + "/"
		}
		if valueOf(p.AccessTier) == blob.AccessTierArchive {
			object.StorageClass = "GLACIER"
		}
		objects = append(objects, object)
	}
	return objects
}

func (c azureClient) get(ctx context.Context, _, key, version string) (io.ReadCloser, minio.ObjectInfo, error) {
	var only blob.ModifiedAccessConditions
	if version != Latest {
		only.IfMatch = new(azcore.ETag(`"` + version + `"`))
	}
	answer, err := c.container.NewBlobClient(key).DownloadStream(ctx, &blob.DownloadStreamOptions{AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &only}})
	if err != nil {
		return nil, minio.ObjectInfo{}, fromAzure(err)
	}
	object := minio.ObjectInfo{ETag: azureVersion(answer.ETag), Size: *cmp.Or(answer.ContentLength, new(int64(-1)))}
	if len(answer.ContentMD5) > 0 { // a blob that was written in blocks has one only if its writer gave it
		return &checkedBody{answer.Body, md5.New(), base64.StdEncoding.EncodeToString(answer.ContentMD5)}, object, nil
	}
	return answer.Body, object, nil
}

func (c azureClient) head(ctx context.Context, _, key string) (minio.ObjectInfo, error) {
	found, err := c.container.NewBlobClient(key).GetProperties(ctx, nil)
	return minio.ObjectInfo{
		ETag: azureVersion(found.ETag), Size: valueOf(found.ContentLength), Metadata: http.Header{outputHeader: {labelOf(found.Metadata, outputLabel)}},
	}, fromAzure(err)
}

// put sends each request with the MD5 of its bytes, which the library's UploadStream cannot do.
func (c azureClient) put(ctx context.Context, _, key, output string, body *io.SectionReader) (string, error) {
	var labels map[string]*string
	var ifAbsent *blob.AccessConditions
	if output != "" {
		labels = map[string]*string{outputLabel: &output}
		ifAbsent = &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{IfNoneMatch: new(azcore.ETagAny)}}
	}
	client := c.container.NewBlockBlobClient(key)
	var blocks []string
	for at := int64(0); at == 0 || at < body.Size(); at += azureBlock {
		sum, length, err := md5Of(io.NewSectionReader(body, at, azureBlock))
		if err != nil {
			return "", err
		}
		block, checked := streaming.NopCloser(io.NewSectionReader(body, at, length)), blob.TransferValidationTypeMD5(sum)
		if length == body.Size() {
			written, err := client.Upload(ctx, block, &blockblob.UploadOptions{Metadata: labels, AccessConditions: ifAbsent, TransactionalValidation: checked})
			return azureVersion(written.ETag), fromAzure(err)
		}
		blocks = append(blocks, base64.StdEncoding.EncodeToString([]byte(rand.Text()))) // so that another writer's blocks cannot pass for these
		if _, err := client.StageBlock(ctx, blocks[len(blocks)-1], block, &blockblob.StageBlockOptions{TransactionalValidation: checked}); err != nil {
			return "", fromAzure(err)
		}
	}
	written, err := client.CommitBlockList(ctx, blocks, &blockblob.CommitBlockListOptions{Metadata: labels, AccessConditions: ifAbsent})
	return azureVersion(written.ETag), fromAzure(err)
}
