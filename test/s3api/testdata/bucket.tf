# The endpoint, the region and the key come from the environment.
terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}

variable "bucket" { type = string }

provider "aws" {
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
}

data "aws_caller_identity" "current" {}

resource "aws_s3_bucket" "photos" {
  bucket        = var.bucket
  force_destroy = true
  tags          = { team = "web" }
}

resource "aws_s3_bucket_versioning" "photos" {
  bucket = aws_s3_bucket.photos.id
  versioning_configuration { status = "Enabled" }
}

resource "aws_s3_bucket_public_access_block" "photos" {
  bucket             = aws_s3_bucket.photos.id
  block_public_acls  = true
  ignore_public_acls = true
}

resource "aws_s3_bucket_ownership_controls" "photos" {
  bucket = aws_s3_bucket.photos.id
  rule { object_ownership = "BucketOwnerEnforced" }
}

resource "aws_s3_bucket_server_side_encryption_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  rule {
    apply_server_side_encryption_by_default { sse_algorithm = "AES256" }
  }
}

resource "aws_s3_bucket_notification" "photos" {
  bucket = aws_s3_bucket.photos.id
  queue {
    queue_arn     = "arn:aws:sqs:us-east-1:000000000000:unused"
    events        = ["s3:ObjectCreated:*", "s3:LifecycleExpiration:*"]
    filter_prefix = "originals/"
    filter_suffix = ".jpg"
  }
}

resource "aws_s3_bucket_cors_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  cors_rule {
    allowed_methods = ["GET"]
    allowed_origins = ["https://app.example.com"]
  }
}

resource "aws_s3_bucket_policy" "photos" {
  bucket = aws_s3_bucket.photos.id
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [
      { Effect = "Allow", Principal = "*", Action = "s3:GetObject", Resource = "${aws_s3_bucket.photos.arn}/public/*" },
      {
        Effect    = "Deny"
        Principal = { AWS = data.aws_caller_identity.current.arn }
        Action    = "s3:PutObject"
        Resource  = "${aws_s3_bucket.photos.arn}/denied"
      },
    ]
  })
}

resource "aws_s3_bucket_lifecycle_configuration" "photos" {
  bucket = aws_s3_bucket.photos.id
  rule {
    id     = "temporary"
    status = "Enabled"
    filter { prefix = "tmp/" }
    expiration { days = 1 }
  }
  rule {
    id     = "all"
    status = "Enabled"
    filter {}
    abort_incomplete_multipart_upload { days_after_initiation = 7 }
    noncurrent_version_expiration { noncurrent_days = 30 }
  }
  rule {
    id     = "large"
    status = "Disabled"
    filter {
      and {
        prefix                   = "raw/"
        object_size_greater_than = 1000
        tags                     = { state = "processed" }
      }
    }
    expiration { days = 90 }
  }
  rule {
    id     = "markers"
    status = "Enabled"
    expiration { expired_object_delete_marker = true }
  }
}

resource "aws_s3_object" "hello" {
  bucket  = aws_s3_bucket.photos.id
  key     = "public/hello.txt"
  content = "hello"
  tags    = { state = "new" }
}

resource "aws_s3_bucket" "reports" {
  bucket              = "${var.bucket}-reports"
  force_destroy       = true
  object_lock_enabled = true
}

resource "aws_s3_bucket_object_lock_configuration" "reports" {
  bucket = aws_s3_bucket.reports.id
  rule {
    default_retention {
      mode = "GOVERNANCE"
      days = 30
    }
  }
}

resource "aws_s3_object" "evidence" {
  bucket                        = aws_s3_bucket.reports.id
  key                           = "evidence.txt"
  content                       = "hello"
  force_destroy                 = true
  object_lock_legal_hold_status = "ON"
  object_lock_mode              = "GOVERNANCE"
  object_lock_retain_until_date = "2140-01-31T00:00:00Z"
}

resource "aws_s3_bucket_inventory" "photos" {
  bucket                   = aws_s3_bucket.photos.id
  name                     = "daily"
  included_object_versions = "All"
  optional_fields          = ["Size", "ETag", "StorageClass"]
  filter { prefix = "public/" }
  schedule { frequency = "Daily" }
  destination {
    bucket {
      bucket_arn = aws_s3_bucket.reports.arn
      format     = "Parquet"
      encryption {
        sse_s3 {}
      }
    }
  }
}
