apiVersion: v2
name: photostore
description: An S3-compatible distributed object store for billions of photos
type: application
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.25.0-0"
