/* An inner call that runs apart from its task has none of that task's files. So it is *sealed*: it
 * ends with its worker before it starts a program, or uses any path but those of installed software.
 * See `tessel.worker.nested`.
 */
#include "view.h"

bool tessel_is_sealed;
uint32_t tessel_unsealed_uses; /* What would have ended a sealed call, in this process so far. */

void check_sealed_program(void) {
    tessel_unsealed_uses++;
    if (tessel_is_sealed)
        end_if_speculative();
}

void check_sealed_path(const Place *place) {
    if (place->name && (place->flags & (NODES_OWN | HIDING)) != DIRECT)
        check_sealed_program();
}
