/* Submitting a *light* call. `PackedTask.light_sender` says what that is, and gives the parts. */
#include "../_attributes.h"
#include "../_parts.h"

#define EACH_PART(DO)                                                                              \
    DO(program) DO(function) DO(known) DO(site) DO(first) DO(may_be_bare) DO(is_flat)              \
    DO(read_places) DO(make_encoder) DO(encode) DO(catalog) DO(dumps_within) DO(most_bytes)        \
    DO(enter) DO(note_as_last) DO(reached) DO(keep_bare) DO(keep_originals) DO(note)               \
    DO(no_checksums) DO(end_call) DO(no_files) DO(after) DO(refer) DO(recorder)

#define EACH_ATTRIBUTE(DO)                                                                         \
    DO(reach) DO(dynamic) DO(kind) DO(originals) DO(last) DO(positions) DO(inputs) DO(objects)

typedef struct {
    PyObject_HEAD
    vectorcallfunc call;
    EACH_PART(DECLARE_PART)
    EACH_ATTRIBUTE(DECLARE_ATTRIBUTE)
} Sender;

/* One call. It owns each field from `reach` on, and any of those may be NULL. */
typedef struct {
    PyObject *args, *kwargs, *writes, *files;
    PyObject *reach, *places, *encoder, *read, *inputs, *data, *ticket;
} Call;

static PyObject *NOTHING, *EPOCH;

/* Add the call to the batch. Once that has been done, `end_call` must follow. */
static int enter(Sender *self, Call *call, Py_ssize_t outputs) {
    PyObject *kind = read_attribute(self->program, &self->kind);
    PyObject *count = kind ? PyLong_FromSsize_t(outputs) : NULL;
    call->ticket = count ? CALL(self->enter, kind, self->site, call->data, call->inputs, count) : NULL;
    Py_XDECREF(kind);
    Py_XDECREF(count);
    return call->ticket != NULL;
}

/* Say whether its strings were those of the code's last call, and so have been noted. */
static int is_noted_as_last(Sender *self, Call *call, PyObject *objects, PyObject *read, int is_checked) {
    PyObject *code = read_attribute(call->reach, &self->originals);
    PyObject *last = code ? read_attribute(code, &self->last) : NULL;
    int is_noted = last && is_yes(CALL(self->note_as_last, last, call->ticket, call->args, objects, read,
                                       call->writes, is_checked ? Py_True : Py_False));
    Py_XDECREF(code);
    Py_XDECREF(last);
    return is_noted;
}

static void send_bare(Sender *self, Call *call) {
    call->writes = NOTHING;
    call->data = CALL(self->dumps_within, call->args, self->most_bytes);
    if (call->data && call->data != Py_None && (call->inputs = PyList_New(0)) && enter(self, call, 1)) {
        if (!is_noted_as_last(self, call, NOTHING, NOTHING, 1) && !PyErr_Occurred()) {
            went_well(CALL(self->keep_bare, call->ticket, call->args));
        }
        FINALLY(CALL0(self->end_call));
    }
}

static int is_of_this_epoch(Sender *self, Call *call) {
    PyObject *its = PyObject_GetAttr(call->reach, EPOCH);
    PyObject *now = its ? PyObject_GetAttr(self->catalog, EPOCH) : NULL;
    int is_same = now && PyObject_RichCompareBool(its, now, Py_EQ) > 0;
    Py_XDECREF(its);
    Py_XDECREF(now);
    return is_same;
}

/* Return 0 if the call is not light, or with an exception. */
static int encode(Sender *self, Call *call) {
    PyObject *bound = PyDict_GET_SIZE(call->places) ? CALL(self->read_places, call->places) : Py_NewRef(NOTHING);
    call->encoder = bound ? CALL(self->make_encoder, self->refer, Py_True) : NULL;
    PyObject *tree = call->encoder ? CALL(self->encode, call->encoder, call->writes, bound, self->function,
                                          call->args, call->kwargs, self->known, call->files)
                                   : NULL;
    int is_light = tree && tree != Py_None && (call->read = read_attribute(call->encoder, &self->positions)) &&
                   (PyDict_GET_SIZE(call->read) == 0 || is_of_this_epoch(self, call)) &&
                   (call->data = CALL(self->dumps_within, tree, self->most_bytes)) && call->data != Py_None &&
                   (call->inputs = read_attribute(call->encoder, &self->inputs));
    Py_XDECREF(bound);
    Py_XDECREF(tree);
    return is_light;
}

static int note_originals(Sender *self, Call *call, Py_ssize_t first) {
    if (!PyDict_GET_SIZE(call->kwargs) && !PyDict_GET_SIZE(call->places) && first == 2) {
        int is_checked = !Py_SIZE(call->writes) && !PyDict_GET_SIZE(call->read) && is_false(self->reached) > 0;
        PyObject *objects = read_attribute(call->encoder, &self->objects);
        if (objects && Py_SIZE(objects) &&
            Py_IS_TYPE(PySequence_Fast_GET_ITEM(objects, 0), (PyTypeObject *)self->recorder)) {
            Py_SETREF(objects, PySequence_GetSlice(objects, 1, Py_SIZE(objects)));
        }
        int is_noted = objects && is_noted_as_last(self, call, objects, call->read, is_checked);
        Py_XDECREF(objects);
        if (is_noted || PyErr_Occurred()) {
            return is_noted;
        }
    }
    return went_well(CALL(self->keep_originals, call->ticket, self->program, call->encoder, call->args,
                          call->kwargs, call->writes));
}

static PyObject *version_at(Call *call, Py_ssize_t offset) {
    return PyLong_FromSsize_t(PyLong_AsSsize_t(call->ticket) + offset);
}

static void send_encoded(Sender *self, Call *call) {
    Py_ssize_t first = PyLong_AsSsize_t(self->first);
    Py_ssize_t end = first + Py_SIZE(call->writes) + PyLong_AsSsize_t(PyTuple_GET_ITEM(call->files, 2));
    if (!encode(self, call) || !enter(self, call, end - 1)) {
        return;
    }
    PyObject *version = note_originals(self, call, first) ? version_at(call, first) : NULL;
    if (version != NULL) {
        went_well(CALL(self->note, call->ticket, self->site, call->inputs, call->writes, version,
                       call->encoder, self->no_checksums));
    }
    FINALLY(CALL0(self->end_call));
    Py_XSETREF(version, call->files == self->no_files || PyErr_Occurred() ? NULL : version_at(call, end));
    if (version != NULL) {
        went_well(CALL(self->after, call->ticket, version));
        Py_DECREF(version);
    }
}

static PyObject *sender_call(PyObject *sender, PyObject *const *given, size_t count, PyObject *names) {
    Sender *self = (Sender *)sender;
    if (PyVectorcall_NARGS(count) != 4 || !PyDict_Check(given[1]) || !PyTuple_Check(given[2]) ||
        !PyTuple_Check(given[3]) || Py_SIZE(given[3]) != 3) {
        return PyErr_Format(PyExc_TypeError, "expected arguments, keywords, writes and files");
    }
    Call call = {given[0], given[1], given[2], given[3], read_attribute(self->program, &self->reach)};
    if (call.reach && (call.places = read_attribute(call.reach, &self->dynamic))) {
        int is_bare = self->may_be_bare == Py_True && !PyDict_GET_SIZE(call.kwargs) &&
                      !PyDict_GET_SIZE(call.places) && is_yes(CALL(self->is_flat, call.args));
        (is_bare ? send_bare : send_encoded)(self, &call);
    }
    PyObject *ticket = PyErr_Occurred() ? NULL : call.ticket ? Py_NewRef(call.ticket) : PyLong_FromLong(0);
    PyObject *owned[] = {call.reach, call.places, call.encoder, call.read, call.inputs, call.data, call.ticket};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(owned); at++) {
        Py_XDECREF(owned[at]);
    }
    return ticket;
}

DEFINE_TYPE(Sender, "tessel.values._light.Sender", sender_call)

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "tessel.values._light", NULL, -1};

PyMODINIT_FUNC PyInit__light(void) {
    NOTHING = PyTuple_New(0);
    EPOCH = PyUnicode_InternFromString("epoch");
    PyObject *module = PyErr_Occurred() ? NULL : PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &SenderType) < 0) {
        Py_CLEAR(module);
    }
    return module;
}
