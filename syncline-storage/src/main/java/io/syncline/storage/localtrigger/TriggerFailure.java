package io.syncline.storage.localtrigger;

/** A firing with the error that ended it. */
record TriggerFailure(TriggerFiring firing, String error) {}
