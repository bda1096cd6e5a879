/** The AWS SDK's credential providers, which only coordinators load. */
package io.willow.filesystem.s3.credentials;
