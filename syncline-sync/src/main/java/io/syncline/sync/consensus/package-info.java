/** The Paxos votes on the chain, and the guard against a restored headquarters. */
@NullMarked
package io.syncline.sync.consensus;

import org.jspecify.annotations.NullMarked;
