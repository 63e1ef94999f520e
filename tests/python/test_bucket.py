"""The bucket stand-in with boto3, an S3 client that logkv does not use."""

import base64
import datetime
import email.utils
import os

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

from cluster import start_cluster


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bucket")
    with (
        pytest.MonkeyPatch.context() as patch,
        start_cluster(directory, "--compute-nodes=0", "--sequencers=1") as cluster,
    ):
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        variables = cluster.read_description()["bucket"]["environment"]
        yield boto3.client(
            "s3",
            endpoint_url=variables["AWS_ENDPOINT_URL"],
            region_name=variables["AWS_REGION"],
            aws_access_key_id=variables["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=variables["AWS_SECRET_ACCESS_KEY"],
            config=Config(retries={"total_max_attempts": 1}),
        )


def get_error_code(call, **parameters):
    with pytest.raises(ClientError) as error:
        call(Bucket="logkv", **parameters)
    return error.value.response["Error"]["Code"]


def read_object(s3, key, **parameters):
    return s3.get_object(Bucket="logkv", Key=key, **parameters)["Body"].read()


def test_conditional_puts(s3):
    etag = s3.put_object(Bucket="logkv", Key="once", Body=b"first", IfNoneMatch="*")["ETag"]
    assert get_error_code(s3.put_object, Key="once", IfNoneMatch="*") == "PreconditionFailed"
    assert read_object(s3, "once") == b"first"
    s3.put_object(Bucket="logkv", Key="once", Body=b"other", IfMatch=etag)
    assert get_error_code(s3.put_object, Key="once", IfMatch=etag) == "PreconditionFailed"
    assert read_object(s3, "once") == b"other"


def test_ranges_and_metadata(s3):
    value = os.urandom(3 << 20)
    start = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
    s3.put_object(Bucket="logkv", Key="large", Body=value)
    assert read_object(s3, "large") == value
    assert read_object(s3, "large", Range="bytes=10-19") == value[10:20]
    assert read_object(s3, "large", Range="bytes=-5") == value[-5:]
    assert get_error_code(s3.get_object, Key="large", Range="bytes=9999999-") == "InvalidRange"
    assert get_error_code(s3.get_object, Key="absent") == "NoSuchKey"
    head = s3.head_object(Bucket="logkv", Key="large")
    assert head["ContentLength"] == len(value)
    date = email.utils.parsedate_to_datetime(head["ResponseMetadata"]["HTTPHeaders"]["date"])
    # The server renews its Date header once a second.
    assert start - datetime.timedelta(seconds=1) <= date <= datetime.datetime.now(datetime.UTC)
    assert start <= head["LastModified"] <= datetime.datetime.now(datetime.UTC)


@pytest.mark.parametrize(("name", "size"), [("ContentMD5", 16), ("ChecksumCRC32", 4)])
def test_wrong_checksum_stores_nothing(s3, name, size):
    checksum = {name: base64.b64encode(bytes(size)).decode()}
    assert get_error_code(s3.put_object, Key="damaged", Body=b"x", **checksum) == "BadDigest"
    assert get_error_code(s3.get_object, Key="damaged") == "NoSuchKey"


def test_unusual_keys_are_listed_and_deleted(s3):
    names = ["", ".", "../x", "/a", "a", "a b+c%20", "a/", "a/b", "x" * 900, "é<&>"]
    keys = sorted(f"names/{name}" for name in names)
    for key in keys:
        s3.put_object(Bucket="logkv", Key=key, Body=key.encode())
    assert [read_object(s3, key).decode() for key in keys] == keys
    paginator = s3.get_paginator("list_objects_v2")
    pages = paginator.paginate(Bucket="logkv", Prefix="names/", PaginationConfig={"PageSize": 3})
    assert list(pages.search("Contents[].Key")) == keys
    listing = s3.list_objects_v2(Bucket="logkv", Prefix="names/", Delimiter="/")
    prefixes = [entry["Prefix"] for entry in listing["CommonPrefixes"]]
    assert prefixes == ["names/../", "names//", "names/a/"]

    s3.delete_object(Bucket="logkv", Key=keys[0])
    response = s3.delete_objects(Bucket="logkv", Delete={"Objects": [{"Key": key} for key in keys]})
    assert [entry["Key"] for entry in response["Deleted"]] == keys
    assert s3.list_objects_v2(Bucket="logkv", Prefix="names/")["KeyCount"] == 0
