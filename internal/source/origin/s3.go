package origin

// This file speaks to S3, and to stores like it, with minio-go.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"mime"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

type s3Client struct{ minio.Core }

func (s Store) openS3(transport http.RoundTripper) (storeClient, error) {
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || s.Endpoint == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("endpoint: write it like https://s3.example.net:9000")
	}
	keys, err := s.s3Keys()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: s.Region, MaxRetries: requestTries, Transport: pagesOnly{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint: %w", err)
	}
	return s3Client{minio.Core{Client: client}}, nil
}

// s3Keys takes one provider and no chain of them, so that a request fails if its provider does, and is not sent unsigned.
// The library asks for keys at the first request, and again before they expire.
func (s Store) s3Keys() (*credentials.Credentials, error) {
	client := &http.Client{Timeout: identityLimit}
	switch {
	case s.Ambient:
		return credentials.New(&credentials.IAM{Client: client, Endpoint: s.IdentityEndpoint, Region: s.Region}), nil
	case s.RoleARN == "" && (s.TokenFile != "" || s.IdentityEndpoint != "" || s.ExternalID != ""):
		return nil, errors.New("token_file, external_id, identity_endpoint: give a role_arn too")
	case s.RoleARN == "" && s.userKeys != nil:
		return s.userKeys, nil
	case s.RoleARN == "":
		return credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""), nil
	case s.IdentityEndpoint == "" || (s.TokenFile == "") == (s.AccessKey == ""):
		return nil, errors.New("role_arn: give an identity_endpoint like https://sts.eu-west-1.amazonaws.com too, and either a token_file or keys")
	case s.TokenFile == "":
		return credentials.New(&credentials.STSAssumeRole{Client: client, STSEndpoint: s.IdentityEndpoint, Options: credentials.STSAssumeRoleOptions{
			AccessKey: s.AccessKey, SecretKey: s.SecretKey, Location: cmp.Or(s.Region, "us-east-1"),
			RoleARN: s.RoleARN, RoleSessionName: "braid", ExternalID: s.ExternalID,
		}}), nil
	}
	return credentials.New(&credentials.STSWebIdentity{
		Client: client, STSEndpoint: s.IdentityEndpoint, RoleARN: s.RoleARN,
		GetWebIDTokenExpiry: func() (*credentials.WebIdentityToken, error) {
			token, err := os.ReadFile(s.TokenFile) // each time, since Kubernetes replaces it
			return &credentials.WebIdentityToken{Token: strings.TrimSpace(string(token))}, err
		},
	}), nil
}

// pagesOnly fails a request for a page of a listing that is answered with status 200 and some other document, as a
// gateway or a proxy may do. The client library would take that for an empty last page, and the listing for complete.
type pagesOnly struct{ http.RoundTripper }

func (p pagesOnly) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := p.RoundTripper.RoundTrip(req)
	if err != nil || res.StatusCode != http.StatusOK || !req.URL.Query().Has("list-type") {
		return res, err
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if err != nil {
		return nil, err
	}
	var page struct {
		IsTruncated           *bool // only a page that says that it is the last may end the listing
		NextContinuationToken string
	}
	if xml.Unmarshal(body, &page) != nil || page.IsTruncated == nil {
		return nil, fmt.Errorf("the answer is no page of a listing, but begins %q; look at the store, and at any proxy before it", body[:min(len(body), 100)])
	}
	if token := req.URL.Query().Get("continuation-token"); *page.IsTruncated && token != "" && page.NextContinuationToken == token {
		return nil, errPageLoop
	}
	res.Body = io.NopCloser(bytes.NewReader(body))
	return res, nil
}

func (c s3Client) list(ctx context.Context, bucket string, options minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo] {
	return c.ListObjectsIter(ctx, bucket, options)
}

func (c s3Client) get(ctx context.Context, bucket, key, version string) (io.ReadCloser, minio.ObjectInfo, error) {
	options := minio.GetObjectOptions{Checksum: true}
	if version != Latest {
		if err := options.SetMatchETag(version); err != nil {
			return nil, minio.ObjectInfo{}, err
		}
	}
	body, object, _, err := c.GetObject(ctx, bucket, key, options)
	return body, object, err
}

func (c s3Client) head(ctx context.Context, bucket, key string) (minio.ObjectInfo, error) {
	return c.StatObject(ctx, bucket, key, minio.StatObjectOptions{})
}

func (c s3Client) put(ctx context.Context, bucket, key, output string, body *io.SectionReader) (string, error) {
	if output != "" {
		written, err := c.putIfAbsent(ctx, bucket, key, output, body)
		return written.ETag, err
	}
	options := minio.PutObjectOptions{SendContentMd5: true, ContentType: mime.TypeByExtension(path.Ext(key))}
	written, err := c.Client.PutObject(ctx, bucket, key, body, body.Size(), options)
	return written.ETag, err
}

func (c s3Client) remove(ctx context.Context, bucket, key string) error {
	return c.RemoveObject(ctx, bucket, key, minio.RemoveObjectOptions{})
}

// putIfAbsent sends a large object in chunks by itself. The library's PutObject would put the condition on the
// request that begins such an upload, and a store heeds it only on the one that completes it.
func (c s3Client) putIfAbsent(ctx context.Context, bucket, key, output string, body *io.SectionReader) (_ minio.UploadInfo, err error) {
	labelled := minio.PutObjectOptions{UserMetadata: map[string]string{outputHeader: output}}
	count, size, _, err := minio.OptimalPartInfo(body.Size(), 0)
	if err != nil {
		return minio.UploadInfo{}, err
	}
	if count <= 1 {
		labelled.SendContentMd5, labelled.DisableMultipart, labelled.DisableContentSha256 = true, true, body.Size() == 0
		return ifAbsent(labelled, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
			return c.Client.PutObject(ctx, bucket, key, io.NewSectionReader(body, 0, body.Size()), body.Size(), options)
		})
	}
	id, err := c.NewMultipartUpload(ctx, bucket, key, labelled)
	if err != nil {
		return minio.UploadInfo{}, err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
			defer cancel()
			_ = c.AbortMultipartUpload(ctx, bucket, key, id) // chunks that stay only take room
		}
	}()
	var chunks []minio.CompletePart
	for i := range count {
		at := int64(i) * size
		sum, length, err := md5Of(io.NewSectionReader(body, at, size))
		if err != nil {
			return minio.UploadInfo{}, err
		}
		checked := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum)}
		chunk, err := c.PutObjectPart(ctx, bucket, key, id, i+1, io.NewSectionReader(body, at, length), length, checked)
		if err != nil {
			return minio.UploadInfo{}, err
		}
		chunks = append(chunks, minio.CompletePart{PartNumber: i + 1, ETag: chunk.ETag})
	}
	return ifAbsent(minio.PutObjectOptions{}, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
		return c.CompleteMultipartUpload(ctx, bucket, key, id, chunks, options)
	})
}

// ifAbsent makes a write conditional, unless the store says that it has no such condition. It is then like one
// that ignores the header, where claims keep two outputs apart (bucket_claim.go).
func ifAbsent(plain minio.PutObjectOptions, write func(minio.PutObjectOptions) (minio.UploadInfo, error)) (minio.UploadInfo, error) {
	conditional := plain
	conditional.SetMatchETagExcept("*")
	written, err := write(conditional)
	if answer := minio.ToErrorResponse(err); answer.Code == minio.NotImplemented || answer.StatusCode == http.StatusNotImplemented {
		return write(plain)
	}
	return written, err
}
