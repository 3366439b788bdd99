/**
 * Signed control records (migrations, enrollments, revocations, addresses): their storage, their
 * exchange between sites, and the vote that precedes publishing.
 */
package io.syncline.sync.control;
