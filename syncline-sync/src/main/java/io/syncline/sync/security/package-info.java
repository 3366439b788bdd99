/** Site identities, keys, certificates and signatures. */
package io.syncline.sync.security;
