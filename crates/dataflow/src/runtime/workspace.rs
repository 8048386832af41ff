//! A partition's state during an epoch, with what the epoch keeps beside it.

use std::ops::{Deref, DerefMut};

use crate::operators::arrangement::Overlay;
use crate::operators::operator::Owed;
use crate::runtime::correct::Corrections;
use crate::runtime::deferral::{Resident, Summary};

pub(crate) struct Workspace {
    pub overlay: Overlay,
    pub corrections: Corrections,
    pub owed: Owed,
    pub deferrals: Summary,
    pub resident: Resident,
}

impl Workspace {
    pub fn new(overlay: Overlay, resident: Resident) -> Self {
        let (corrections, owed, deferrals) = Default::default();
        Self { overlay, corrections, owed, deferrals, resident }
    }
}

impl Deref for Workspace {
    type Target = Overlay;

    fn deref(&self) -> &Overlay {
        &self.overlay
    }
}

impl DerefMut for Workspace {
    fn deref_mut(&mut self) -> &mut Overlay {
        &mut self.overlay
    }
}
