/**
 * The device: one sync round or continuous sync against any depot. Everything but the public
 * methods of {@link DeviceNode} is confined to the event loop.
 */
package io.syncline.sync.device;
