/* Objects that live for one call or assignment, and pass it on once its operands are checked.
 *
 * They add no Python frame, so `warnings`, `logging` and `eval` still see the user's.
 */
#include <Python.h>
#include <stddef.h>

#include "../../cpython/_exposure.h"
#include "../../cpython/_internals.h"

static PyObject *marker, *func_name, *partial_class;
static Exposure *exposure;

static PyObject *ask_gate(const char *name, PyObject *const *args, size_t count) {
    return call_python("tessel.script.gating.gate", name, args, count);
}

static inline int is_gated(PyObject *names) { return PyDict_Contains(names, marker) > 0; }

/* By id, code that shares the globals of gated code, and has no hooks of its own. */
static PyObject *bare_code;

static int is_listed(PyObject *ids, PyObject *item) {
    PyObject *key = PyLong_FromVoidPtr(item);
    int is_so = key == NULL || PySet_Contains(ids, key);
    Py_XDECREF(key);
    return is_so;
}

static int frame_has_gate(PyFrameObject *frame) {
    PyObject *names = PyFrame_GetGlobals(frame), *code = (PyObject *)PyFrame_GetCode(frame);
    int is_so = is_gated(names) && !(PySet_GET_SIZE(bare_code) && is_listed(bare_code, code));
    Py_DECREF(names);
    Py_DECREF(code);
    return is_so;
}

/* What a library is given ------------------------------------------------------------------- */

#define STEPS_IN_LIBRARY 2048 /* Its objects may lead to the whole heap. */

/* What a walk does to each item. It returns whether that is an array. No walk runs Python code. */
static int (*on_array)(PyObject *);

static int find_arrays(PyObject *item, void *argument) {
    Search *search = argument;
    if (--search->steps < 0 || PyFloat_CheckExact(item) || on_array(item) ||
        !PyObject_IS_GC(item) || search->depth == MAX_DEPTH || PyType_Check(item) ||
        PyModule_Check(item) || PyFunction_Check(item)) {
        return search->steps < 0;
    }
    Search inner = {.entered = search->entered, .depth = search->depth + 1, .steps = search->steps};
    int is_plain = PyDict_CheckExact(item) || PyList_CheckExact(item) || PyTuple_CheckExact(item);
    int kind = is_plain ? CONTAINER : recall(&of_classes, Py_TYPE(item));
    if (inner.entered && (kind < 0 || !(kind & ENTERED))) {
        inner.entered = 0;
        inner.steps = Py_MIN(inner.steps, STEPS_IN_LIBRARY);
    }
    search->steps -= inner.steps;
    Py_TYPE(item)->tp_traverse(item, find_arrays, &inner);
    search->steps += inner.steps;
    return 0;
}

static void for_arrays_in(PyObject *item, int (*act)(PyObject *)) {
    on_array = act;
    find_arrays(item, &(Search){.entered = ENTERED, .steps = MANY_STEPS >> 4});
}

static size_t handovers;

static void hand_over(PyObject *item) {
    handovers++;
    for_arrays_in(item, exposure->expose);
}

/* One call of a library. If it leaves its arrays' counts as they were, it has kept no reference. */
typedef struct {
    PyObject *function, *const *args;
    Py_ssize_t count;
    size_t handovers, tally;
} Loan;

static size_t tally;
static int was_uncounted;

static int add_to_tally(PyObject *item) {
    Py_ssize_t references = exposure->references(item);
    if (references) {
        tally = (tally + (uintptr_t)item) * 0x9E3779B97F4A7C15u + references;
        was_uncounted |= exposure->is_uncounted(item, 0);
    }
    return references > 0;
}

static int take_back(PyObject *item) {
    return exposure->references(item) && (exposure->is_uncounted(item, 1), 1);
}

static size_t for_arrays_of(const Loan *loan, int (*act)(PyObject *)) {
    tally = was_uncounted = 0;
    for_arrays_in(loan->function, act);
    for (Py_ssize_t at = 0; at < loan->count; at++) {
        for_arrays_in(loan->args[at], act);
    }
    return tally;
}

/* No argument may still be a stand-in. Both take NULL for a call that is not a library's. */
static void begin_loan(Loan *loan) {
    if (loan != NULL) {
        size_t before = for_arrays_of(loan, add_to_tally);
        loan->tally = was_uncounted ? 0 : before;
        loan->handovers = handovers;
    }
}

static void end_loan(Loan *loan) {
    if (loan != NULL) {
        for_arrays_of(loan, exposure->expose);
        if (handovers++ == loan->handovers && loan->tally &&
            loan->tally == for_arrays_of(loan, add_to_tally)) {
            for_arrays_of(loan, take_back);
        }
    }
}

/* Stand-ins inside a library's objects; see `hidden` ------------------------------------------ */

/* Each call gets a glance. What that leaves is searched whole, but only once after each store. */
#define STEPS_IN_A_GLANCE 4096
#define GLANCE_DEPTH 12

static Facts of_holders;
/* The addresses of what has held no stand-in since one was last stored. NULL before the first. */
static PyObject *searched;
static int has_met_items; /* Those of an array of objects, which alone can hide a trap. */

typedef struct {
    int wanted, depth;
    Py_ssize_t steps;
    PyObject *unknown; /* A new class. */
    PyObject *left;    /* A list for the objects that it does not finish, or NULL. */
} Glance;

static int note_store(void) {
    return searched ? PySet_Clear(searched) : (searched = PySet_New(NULL)) ? 0 : -1;
}

/* Go through an array of objects. */
static int visit_items(PyObject *item, visitproc act, void *argument) {
    Array *array = (Array *)item;
    Py_ssize_t count = ((Dtype *)array->dtype)->kind == 'O';
    for (int axis = 0; axis < array->dimensions; axis++) {
        count *= array->shape[axis];
    }
    int found = 0;
    has_met_items |= count > 0;
    for (Py_ssize_t at = 0; !found && at < count; at++) {
        char *place = array->data;
        for (Py_ssize_t axis = 0, rest = at; axis < array->dimensions; rest /= array->shape[axis++]) {
            place += rest % array->shape[axis] * array->strides[axis];
        }
        PyObject *inner;
        memcpy(&inner, place, sizeof inner);
        found = act(inner ? inner : Py_None, argument);
    }
    return found;
}

static int leave_for_later(PyObject *item, Glance *glance) {
    if (glance->left == NULL) {
        return 0;
    }
    Py_ssize_t before = PySet_GET_SIZE(searched);
    PyObject *key = PyLong_FromVoidPtr(item);
    int has_failed = key == NULL || PySet_Add(searched, key) < 0 ||
                     (PySet_GET_SIZE(searched) > before && PyList_Append(glance->left, item) < 0);
    Py_XDECREF(key);
    return has_failed;
}

/* Return 1 for a stand-in, a new class or an error, and -1 if the steps are used up. */
static int glance_at(PyObject *item, void *argument) {
    Glance *glance = argument;
    if (--glance->steps < 0) {
        return -1;
    }
    PyTypeObject *cls = Py_TYPE(item);
    if (cls == &PyFloat_Type || cls == &PyLong_Type || cls == &PyUnicode_Type) {
        return 0;
    }
    int role = recall(&of_holders, cls);
    if (role < 0) {
        glance->unknown = Py_NewRef(cls);
    }
    if (role < 0 || role & glance->wanted) {
        return 1;
    }
    if (!(role & ENTERED)) {
        return 0;
    }
    /* A tuple counts as part of its holder, unless that would take too much of the stack. */
    int is_tuple = cls == &PyTuple_Type;
    if (glance->depth >= GLANCE_DEPTH << is_tuple) {
        return leave_for_later(item, glance);
    }
    /* No one part takes all the steps. */
    Glance inner = {0, glance->depth + 1, glance->steps - glance->steps / 4, NULL, glance->left};
    glance->steps -= inner.steps;
    int found = 0;
    if (role & OBJECT) {
        inner.wanted = TRAP;
        found = visit_items(item, glance_at, &inner);
    } else if (PyObject_IS_GC(item)) {
        int is_plain = cls == &PyList_Type || cls == &PyDict_Type;
        inner.wanted = is_plain ? FUTURE : is_tuple ? glance->wanted & FUTURE : 0;
        found = cls->tp_traverse(item, glance_at, &inner);
    }
    glance->steps += Py_MAX(inner.steps, 0);
    glance->unknown = inner.unknown;
    return found < 0 ? leave_for_later(item, glance) : found;
}

/* Return whether a glance sees a stand-in, or -1. */
static int sees_stand_in(PyObject *item, Glance start) {
    for (;;) {
        Glance glance = start;
        int found = glance_at(item, &glance);
        if (glance.unknown == NULL) {
            return PyErr_Occurred() ? -1 : found;
        }
        int role = learn(&of_holders, glance.unknown, "of_holder", glance.unknown);
        Py_DECREF(glance.unknown);
        if (role < 0) {
            return -1;
        }
    }
}

static int sync_hidden(PyObject *item) {
    if (!has_begun || !Py_IsInitialized()) {
        return 0;
    }
    item = PyMethod_Check(item) ? PyMethod_GET_SELF(item) : item;
    PyObject *left = searched ? PyList_New(0) : NULL;
    int found = sees_stand_in(item, (Glance){.steps = STEPS_IN_A_GLANCE, .left = left});
    for (Py_ssize_t at = 0; !found && left && at < PyList_GET_SIZE(left); at++) {
        Glance one_level = {.depth = GLANCE_DEPTH - 1, .steps = PY_SSIZE_T_MAX, .left = left};
        found = sees_stand_in(PyList_GET_ITEM(left, at), one_level);
    }
    Py_XDECREF(left);
    if (found == 0) {
        return 0;
    }
    PyObject *done = note_store() < 0 || found < 0 ? NULL : ask_gate("sync_hidden", &item, 1);
    Py_XDECREF(done);
    return done ? 0 : -1;
}

static inline int may_be_librarys(PyObject *container) {
    return has_begun && (PyList_CheckExact(container) || PyDict_CheckExact(container));
}

/* One that holds a future already is in nothing that has been searched. Nor is one that only a
 * variable has. `own` is the number of references that the store itself surely has, 0 or 1. */
static int before_storing(PyObject *container, PyObject *item, int own) {
    int is_asked = may_be_librarys(container) && Py_IsInitialized();
    int holds = is_asked ? may_hold(item, FUTURE | ITERATOR, CONTAINER, STEPS_IN_A_GLANCE) : 0;
    int had_one = holds > 0 ? sees_stand_in(container, (Glance){.steps = 64}) : 1;
    if (!had_one && searched && PySet_GET_SIZE(searched) && Py_REFCNT(container) == own + 1) {
        PyObject *answer = ask_gate("is_variable", &container, 1);
        had_one = answer ? answer == Py_True : -1;
        Py_XDECREF(answer);
    }
    return holds < 0 || had_one < 0 ? -1 : had_one ? 0 : note_store();
}

/* Operators ---------------------------------------------------------------------------------- */

static inline int operands_need_gate(PyObject *left, PyObject *right, int joins) {
    if (PyFloat_CheckExact(left) && PyFloat_CheckExact(right)) {
        return 0;
    }
    int of_left = kind_of(left), of_right = of_left < 0 ? -1 : kind_of(right);
    if (of_right < 0 || (of_left | of_right) & STAND_IN) {
        return of_right < 0 ? -1 : 1;
    }
    if (of_left & SEQUENCE && !(of_right & joins)) {
        return may_hold(left, STAND_IN, ENTERED, MANY_STEPS);
    }
    if (of_right & SEQUENCE && !(of_left & joins)) {
        return may_hold(right, STAND_IN, ENTERED, MANY_STEPS);
    }
    return 0;
}

static PyObject *right_operand(PyObject *left, PyObject *right) {
    int needs = before_storing(left, right, 0) < 0 ? -1 : operands_need_gate(left, right, JOINS);
    return needs < 0 ? NULL
           : needs   ? ask_gate("beside", (PyObject *[]){left, right}, 2)
                     : Py_NewRef(right);
}

/* Targets ------------------------------------------------------------------------------------ */

/* In `target[x][k] += v` it plays the container, and then the item that it has loaded. */
typedef struct {
    PyObject_HEAD
    PyObject *container, *item;
} Target;

static void free_target(Target *self) {
    Py_XDECREF(self->item);
    Py_DECREF(self->container);
    PyObject_Free(self);
}

static PyObject *load(Target *self, PyObject *item) {
    self->item = item;
    return item ? Py_NewRef(self) : NULL;
}

static PyObject *load_item(Target *self, PyObject *key) {
    return load(self, PyObject_GetItem(self->container, key));
}

static PyObject *load_attribute(Target *self, PyObject *name) {
    return load(self, PyObject_GetAttr(self->container, name));
}

static int store(Target *self, PyObject *key, PyObject *item, objobjargproc put, const char *slow) {
    int kind = before_storing(self->container, item, 1) < 0 ? -1 : kind_of(self->container);
    int holds = kind < 0               ? -1
                : kind & KEEPS_FUTURES ? 0
                                       : may_hold(item, STAND_IN, ENTERED, MANY_STEPS);
    if (holds == 0 && kind & FOREIGN) {
        hand_over(item);
    }
    if (holds <= 0) {
        return holds < 0 ? -1 : put(self->container, key, item);
    }
    PyObject *done = ask_gate(slow, (PyObject *[]){self->container, key, item}, 3);
    if (kind & FOREIGN) {
        hand_over(item);
    }
    Py_XDECREF(done);
    return done ? 0 : -1;
}

static int store_item(Target *self, PyObject *key, PyObject *item) {
    return store(self, key, item, PyObject_SetItem, "store_item");
}

static int store_attribute(Target *self, PyObject *name, PyObject *item) {
    return store(self, name, item, PyObject_SetAttr, "store_attribute");
}

static PyObject *update(Target *self, PyObject *right, binaryfunc operation) {
    PyObject *left = self->item;
    self->item = NULL;
    right = right_operand(left, right);
    PyObject *result = right ? operation(left, right) : NULL;
    Py_XDECREF(right);
    Py_DECREF(left);
    return result;
}

static PyObject *in_place_power(PyObject *left, PyObject *right) {
    return PyNumber_InPlacePower(left, right, Py_None);
}

#define IN_PLACE(X) \
    X(add, Add) X(subtract, Subtract) X(multiply, Multiply) X(remainder, Remainder) \
    X(lshift, Lshift) X(rshift, Rshift) X(and, And) X(xor, Xor) X(or, Or) \
    X(floor_divide, FloorDivide) X(true_divide, TrueDivide) X(matrix_multiply, MatrixMultiply)
#define DEFINE(slot, Name) \
    static PyObject *update_##slot(PyObject *self, PyObject *right) { \
        return update((Target *)self, right, PyNumber_InPlace##Name); \
    }
#define SLOT(slot, Name) .nb_inplace_##slot = update_##slot,

IN_PLACE(DEFINE)

static PyObject *update_power(PyObject *self, PyObject *right, PyObject *modulus) {
    return update((Target *)self, right, in_place_power);
}

static PyTypeObject TargetType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.usercode.gating._hooks.Target",
    .tp_basicsize = sizeof(Target),
    .tp_dealloc = (destructor)free_target,
    .tp_getattro = (getattrofunc)load_attribute,
    .tp_setattro = (setattrofunc)store_attribute,
    .tp_as_mapping = &(PyMappingMethods){NULL, (binaryfunc)load_item, (objobjargproc)store_item},
    .tp_as_number = &(PyNumberMethods){IN_PLACE(SLOT).nb_inplace_power = update_power},
};

static PyObject *new_target(PyObject *container) {
    Target *self = PyObject_New(Target, &TargetType);
    if (self != NULL) {
        self->container = Py_NewRef(container);
        self->item = NULL;
    }
    return (PyObject *)self;
}

/* Iterators ---------------------------------------------------------------------------------- */

/* For a function that takes every item. From the first stand-in on, `gate.look_ahead` has them. */
typedef struct {
    PyObject_HEAD
    PyObject *items, *consumer, *key; /* The call keeps the last two alive. */
    int is_handed_over;
} Items;

static PyObject *next_item(Items *self) {
    PyObject *item = PyIter_Next(self->items);
    int holds = item && !self->is_handed_over ? may_hold(item, STAND_IN, ENTERED, MANY_STEPS) : 0;
    if (!holds) {
        return item;
    }
    PyObject *run = Py_BuildValue("[N]", item);
    PyObject *given[] = {run, self->items, self->consumer, self->key};
    PyObject *rest = run && holds > 0 ? ask_gate("look_ahead", given, 4) : NULL;
    Py_XDECREF(run);
    if (rest == NULL) {
        return NULL;
    }
    Py_SETREF(self->items, rest);
    self->is_handed_over = 1;
    return PyIter_Next(rest);
}

static void free_items(Items *self) {
    Py_DECREF(self->items);
    PyObject_Free(self);
}

static PyTypeObject ItemsType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.usercode.gating._hooks.Items",
    .tp_basicsize = sizeof(Items),
    .tp_dealloc = (destructor)free_items,
    .tp_iter = PyObject_SelfIter,
    .tp_iternext = (iternextfunc)next_item,
};

/* Calls -------------------------------------------------------------------------------------- */

#define LIBRARY (STAND_IN | ENTERED | ITERATOR | TEXT)

/* Return the kinds of argument that the function must not get unchecked, or -1. */
static int manner_of(PyObject *function) {
    const void *key;
    int at_least = 0;
    PyObject *self = PyCFunction_Check(function) ? PyCFunction_GET_SELF(function) : NULL;
    int at_most = self && may_be_librarys(self) ? ~0 : ~STORES;
    while (PyMethod_Check(function)) {
        function = PyMethod_GET_FUNCTION(function);
    }
    if (PyFunction_Check(function)) {
        if (is_gated(PyFunction_GET_GLOBALS(function))) {
            return 0;
        }
        key = PyFunction_GET_CODE(function);
    } else if (PyCFunction_Check(function)) {
        key = ((PyCFunctionObject *)function)->m_ml;
        PyObject *owner = PyCFunction_GET_SELF(function);
        if (owner && !PyList_CheckExact(owner) && !PyDict_CheckExact(owner) &&
            (PyList_Check(owner) || PyDict_Check(owner))) {
            int kind = kind_of(owner); /* A library's subclass has the same methods. */
            at_least = kind < 0 ? -1 : kind & KEEPS_FUTURES ? 0 : LIBRARY & ~TEXT;
        }
    } else if (PyType_Check(function)) {
        key = function;
    } else if (Py_IS_TYPE(function, (PyTypeObject *)partial_class)) {
        PyObject *inner = PyObject_GetAttr(function, func_name);
        int manner = inner ? manner_of(inner) : -1;
        Py_XDECREF(inner);
        return manner > 0 ? LIBRARY | (manner & FOREIGN) : manner;
    } else if (Py_TYPE(function)->tp_call == NULL) {
        return 0;
    } else {
        int kind = kind_of(function);
        return kind < 0               ? -1
               : kind & FUTURE        ? ALWAYS
               : kind & KEEPS_FUTURES ? 0
                                      : LIBRARY | (kind & FOREIGN);
    }
    int manner = recall(&of_callables, key);
    if (manner < 0 && at_least >= 0) {
        manner = learn(&of_callables, key, "of_callable", function);
    }
    return manner < 0 ? -1 : (manner & at_most) | at_least;
}

typedef struct {
    PyObject_HEAD
    vectorcallfunc vectorcall;
    PyObject *function;
    int manner;
} Call;

static int needs_gate(int manner, PyObject *const *args, Py_ssize_t count) {
    int needs = manner & ALWAYS;
    for (Py_ssize_t at = 0; !needs && at < count; at++) {
        int kind = PyFloat_CheckExact(args[at]) ? OTHER : kind_of(args[at]);
        if (kind < 0 || kind & manner & ~(TEXT | ENTERED) || is_address(args[at])) {
            return kind < 0 ? -1 : 1;
        }
        if (kind & manner) {
            needs = may_hold(args[at], STAND_IN | (manner & TEXT), ENTERED, MANY_STEPS);
        }
    }
    return needs;
}

static PyObject *call_prepared(PyObject *function, PyObject *const *args, Py_ssize_t all,
                               PyObject *names, Loan *loan) {
    PyObject *values = PyTuple_New(all);
    if (values == NULL) {
        return NULL;
    }
    for (Py_ssize_t at = 0; at < all; at++) {
        PyTuple_SET_ITEM(values, at, Py_NewRef(args[at]));
    }
    PyObject *given[] = {function, values, names ? names : Py_None};
    PyObject *call = ask_gate("prepare", given, 3);
    Py_DECREF(values);
    if (call == NULL) {
        return NULL;
    }
    begin_loan(loan);
    PyObject *result = PyObject_Call(PyTuple_GET_ITEM(call, 0), PyTuple_GET_ITEM(call, 1),
                                     PyTuple_GET_ITEM(call, 2));
    end_loan(loan);
    Py_DECREF(call);
    return result;
}

static PyObject *call_checked(Call *self, PyObject *const *args, size_t flags, PyObject *names) {
    Py_ssize_t count = PyVectorcall_NARGS(flags);
    Py_ssize_t all = count + (names ? PyTuple_GET_SIZE(names) : 0);
    for (Py_ssize_t at = 0; self->manner & STORES && at < all; at++) {
        if (before_storing(PyCFunction_GET_SELF(self->function), args[at], 1) < 0) {
            return NULL;
        }
    }
    PyObject *changed[4];
    Items *items = NULL;
    int kind = self->manner & EXHAUSTS && count && all <= 4 ? kind_of(args[0]) : 0;
    if (kind < 0 || (kind & ITERATOR && (items = PyObject_New(Items, &ItemsType)) == NULL)) {
        return NULL;
    }
    if (items != NULL) {
        items->items = Py_NewRef(args[0]);
        items->is_handed_over = 0;
        items->consumer = self->function;
        items->key = Py_None;
        for (Py_ssize_t at = count; at < all; at++) {
            if (PyUnicode_CompareWithASCIIString(PyTuple_GET_ITEM(names, at - count), "key") == 0) {
                items->key = args[at];
            }
        }
        args = memcpy(changed, args, all * sizeof(PyObject *));
        changed[0] = (PyObject *)items;
        flags = count;
    }
    int is_asked = Py_IsInitialized() && self->manner != STORES;
    int needs = is_asked ? needs_gate(self->manner, args, all) : 0;
    for (Py_ssize_t at = -1; self->manner & FOREIGN && needs >= 0 && at < all; at++) {
        needs = sync_hidden(at < 0 ? self->function : args[at]) < 0 ? -1 : needs;
    }
    Loan given = {self->function, args, all}, *loan = self->manner & FOREIGN ? &given : NULL;
    void *outer = loan && needs >= 0 ? exposure->enter() : NULL;
    PyObject *result = needs > 0 ? call_prepared(self->function, args, all, names, loan) : NULL;
    if (needs == 0) {
        begin_loan(loan);
        result = PyObject_Vectorcall(self->function, args, flags, names);
        end_loan(loan);
    }
    if (loan && needs >= 0) {
        exposure->leave(outer, result);
    }
    Py_XDECREF(items);
    return result;
}

static void free_call(Call *self) {
    Py_DECREF(self->function);
    PyObject_Free(self);
}

/* Python names the function in its errors about `*` and `**`. */
static PyObject *call_attribute(Call *self, PyObject *name) {
    return PyObject_GetAttr(self->function, name);
}

static PyObject *call_text(Call *self) { return PyObject_Str(self->function); }

static PyTypeObject CallType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tessel.usercode.gating._hooks.Call",
    .tp_basicsize = sizeof(Call),
    .tp_dealloc = (destructor)free_call,
    .tp_flags = Py_TPFLAGS_HAVE_VECTORCALL,
    .tp_vectorcall_offset = offsetof(Call, vectorcall),
    .tp_call = PyVectorcall_Call,
    .tp_getattro = (getattrofunc)call_attribute,
    .tp_str = (reprfunc)call_text,
};

static PyObject *new_call(PyObject *function, int manner) {
    Call *self = PyObject_New(Call, &CallType);
    if (self != NULL) {
        self->vectorcall = (vectorcallfunc)call_checked;
        self->function = Py_NewRef(function);
        self->manner = manner;
    }
    return (PyObject *)self;
}

/* Audit hooks -------------------------------------------------------------------------------- */

/* The gate raises audit events. A hook that heard those of its own questions would ask again. */
static PyObject *call_listener(Call *self, PyObject *const *args, size_t flags, PyObject *names) {
    if (listener_is_asking && self->manner) {
        Py_RETURN_NONE;
    }
    int *outer = listener_asks;
    listener_asks = &self->manner;
    PyObject *result = PyObject_Vectorcall(self->function, args, flags, names);
    listener_asks = outer;
    return result;
}

static FastMethod usual_add_listener;

static PyObject *add_listener(PyObject *sys, PyObject *const *args, Py_ssize_t count, PyObject *names) {
    if (count + (names ? PyTuple_GET_SIZE(names) : 0) != 1) {
        return usual_add_listener(sys, args, count, names);
    }
    PyObject *relay = new_call(args[0], 0);
    if (relay == NULL) {
        return NULL;
    }
    ((Call *)relay)->vectorcall = (vectorcallfunc)call_listener;
    PyObject *result = usual_add_listener(sys, &relay, count, names);
    Py_DECREF(relay);
    return result;
}

static int relay_listeners(void) {
    PyObject *sys = PyImport_ImportModule("sys");
    PyModuleDef *definition = sys ? PyModule_GetDef(sys) : NULL;
    Py_XDECREF(sys);
    usual_add_listener = definition ? intercept_method(definition->m_methods, "addaudithook", add_listener) : NULL;
    return usual_add_listener ? 0 : -1;
}

static int prepare_relays(void) {
    marker = PyUnicode_InternFromString("__tessel__");
    func_name = PyUnicode_InternFromString("func");
    bare_code = PySet_New(NULL);
    partial_class = import_from("functools", "partial");
    PyObject *capsule = import_from("tessel.cpython._births", EXPOSURE_CAPSULE);
    exposure = capsule ? PyCapsule_GetPointer(capsule, EXPOSURE_CAPSULE) : NULL;
    int is_ready = exposure && marker && func_name && bare_code && partial_class &&
                   PyType_Ready(&TargetType) == 0 && PyType_Ready(&ItemsType) == 0 &&
                   PyType_Ready(&CallType) == 0 && relay_listeners() == 0;
    return is_ready ? 0 : -1;
}
