/**
 * Signed control records (migrations, enrolments, revocations, addresses): their storage, their
 * exchange between sites, and the vote that precedes publishing.
 */
package io.syncline.sync.control;
