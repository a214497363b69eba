# Each site owns its ingest
